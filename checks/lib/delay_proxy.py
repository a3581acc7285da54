"""Delays the replies of a storage node to the node `gateway`. All other connections pass without a delay."""

import queue
import socket
import threading
import time

delay_seconds_by_host = {}


def start_thread(target, *arguments):
    threading.Thread(target=target, args=arguments, daemon=True).start()


def forward_bytes(source, target, get_delay_seconds):
    chunks = queue.Queue()

    def send_chunks():
        try:
            for due_time, chunk in iter(chunks.get, None):
                time.sleep(max(0, due_time - time.monotonic()))
                target.sendall(chunk)
            target.shutdown(socket.SHUT_RDWR)
        except OSError:
            source.close()

    start_thread(send_chunks)
    try:
        while chunk := source.recv(65536):
            chunks.put((time.monotonic() + get_delay_seconds(), chunk))
    except OSError:
        pass
    chunks.put(None)


def serve_connection(client, host):
    try:
        server = socket.create_connection((host, 7500))
        # The handshake names the sender.
        is_gateway = b"gateway" in client.recv(4096, socket.MSG_PEEK)
    except OSError:
        client.close()
        return
    for connection in (client, server):
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    start_thread(forward_bytes, client, server, lambda: 0)
    forward_bytes(server, client, lambda: delay_seconds_by_host.get(host, 0) if is_gateway else 0)


def run_proxy(host):
    listener = socket.create_server((host, 7400))
    while True:
        start_thread(serve_connection, listener.accept()[0], host)
