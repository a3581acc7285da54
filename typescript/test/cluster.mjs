// The tests run against a cluster whose gateway is at the environment variable SEALSTORE_URL.
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import http from "node:http";
import { buffer } from "node:stream/consumers";
import { Client, Key } from "@sealstore/client";

export const GATEWAY_URL = new URL(process.env.SEALSTORE_URL).origin;
export const TABLE = "typescript-test";

export function connectClient(context, urls = GATEWAY_URL, timeoutMillis = 120_000) {
  const client = new Client(urls, { timeoutMillis });
  context.after(() => client.close());
  return client;
}

/** Returns a new partition, and a function that creates its keys. */
export function createPartition(table = TABLE) {
  const partition = randomUUID();
  return { partition, createKey: (sortKey) => new Key(table, partition, sortKey) };
}

export function createIdempotencyKey(fingerprint) {
  return { name: randomUUID(), deadline: new Date(Date.now() + 600_000), fingerprint };
}

export async function readText(client, key) {
  return (await client.getRecords([key]))[0]?.value.toString();
}

/** Returns the URL of a server whose handler gets the path, a function that forwards the request, the response and the body. */
export async function startProxy(context, handleRequest) {
  const server = http.createServer(async (request, response) => {
    const body = await buffer(request);
    const forwardRequest = async () => {
      const options = { method: request.method, headers: { "Content-Type": "application/json" }, agent: false };
      return (await once(http.request(GATEWAY_URL + request.url, options).end(body), "response"))[0];
    };
    await handleRequest(request.url, forwardRequest, response, body);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => {
    server.close();
    server.closeAllConnections();
  });
  return `http://127.0.0.1:${server.address().port}`;
}

export async function relayReply(forwardRequest, response) {
  const reply = await forwardRequest();
  response.on("close", () => reply.destroy());
  reply.pipe(response.writeHead(reply.statusCode));
}

export async function dropReply(forwardRequest, response) {
  await buffer(await forwardRequest());
  response.destroy();
}

export function refuseRequest(response, status, error) {
  response.writeHead(status).end(JSON.stringify({ error, outcome: "not_applied", message: "" }));
}

/** Returns a client whose writes and lookups meet `faults` in turn, and then pass. */
export async function connectWithFaults(context, ...faults) {
  const url = await startProxy(context, (path, forwardRequest, response) => {
    const fault = /commit|rollback|outcome|acknowledge/.test(path) ? faults.shift() : undefined;
    return (fault ?? relayReply)(forwardRequest, response);
  });
  return connectClient(context, url);
}
