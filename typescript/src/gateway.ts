import http from "node:http";
import https from "node:https";
import { BlockList, isIP } from "node:net";
import { text } from "node:stream/consumers";
import type { SecureContext } from "node:tls";
import { decodeFailure, NotAppliedError, OutcomeUnknownError, SealstoreError, UnsentRequestError } from "./errors.js";

/** A gateway with many connections closes a connection that has been idle for 30 s. */
const MAX_IDLE_MILLIS = 20_000;

const LOOPBACK_ADDRESSES = new BlockList();
LOOPBACK_ADDRESSES.addSubnet("127.0.0.0", 8);
LOOPBACK_ADDRESSES.addAddress("::1", "ipv6");

export interface HttpRequest {
  path: string;
  /** The JSON text of a POST. Without it, the request is a GET. */
  body?: string;
  /** The longest silence of the gateway. */
  silenceMillis: number;
  signal?: AbortSignal;
}

/** The connections to one URL. */
export class Gateway {
  readonly url: URL;
  readonly #agent: http.Agent;

  constructor(url: string, secureContext: SecureContext | undefined, allowInsecure: boolean) {
    this.url = new URL(url);
    const scheme = secureContext ? "https" : "http";
    if (this.url.href !== `${scheme}://${this.url.host}/`) {
      throw new TypeError(`url=${url} is not ${scheme}://host:port; the scheme follows from credentialsDirectory`);
    }
    if (!secureContext && !allowInsecure && !isLoopback(this.url.hostname)) {
      throw new TypeError(
        `url=${url} is not a loopback address, and there is no credentialsDirectory; pass that option,` +
          " or permit connections without encryption and authentication with allowInsecure",
      );
    }
    const options = { keepAlive: true, timeout: MAX_IDLE_MILLIS };
    this.#agent = secureContext ? new https.Agent({ ...options, secureContext }) : new http.Agent(options);
  }

  /** Returns the parsed body of a successful response. Every failure is a SealstoreError. */
  async fetchReply<Reply>(request: HttpRequest): Promise<Reply> {
    const response = await this.openResponse(request);
    try {
      return JSON.parse(await text(response));
    } catch (error) {
      throw this.convertError(error);
    }
  }

  /** Returns a successful response before its body has arrived. Every failure is a SealstoreError. */
  async openResponse(request: HttpRequest): Promise<http.IncomingMessage> {
    try {
      const response = await this.#sendRequest(request);
      if (response.statusCode === 200) {
        return response;
      }
      const body = await text(response);
      if (body.startsWith("{")) {
        throw decodeFailure(this.url, body);
      }
      throw response.statusCode === 413
        ? new NotAppliedError({ error: "body_too_large", message: "a proxy limits the request size" })
        : new Error(`status=${response.statusCode}`);
    } catch (error) {
      throw this.convertError(error);
    }
  }

  /** Rejects unless the gateway answers. A proxy reports a silent one with a status from 502 to 504. */
  async probeHealth(silenceMillis: number, signal: AbortSignal): Promise<void> {
    const response = await this.#sendRequest({ path: "/ready", silenceMillis, signal });
    await text(response);
    if ([502, 503, 504].includes(response.statusCode ?? 0)) {
      throw new Error(`url=${this.url} is not ready`);
    }
  }

  convertError(error: unknown): SealstoreError {
    if (error instanceof SealstoreError) {
      return error;
    }
    // After a restart of the gateway's host, the idle connections would each fail in turn.
    for (const socket of Object.values(this.#agent.freeSockets).flat()) {
      socket?.destroy();
    }
    return new OutcomeUnknownError(`url=${this.url}: ${error}`, { cause: error });
  }

  closeConnections(): void {
    this.#agent.destroy();
  }

  #sendRequest({ path, body, silenceMillis, signal }: HttpRequest): Promise<http.IncomingMessage> {
    return new Promise((resolve, reject) => {
      const isSecure = this.url.protocol === "https:";
      const request = (isSecure ? https : http).request(new URL(path, this.url), {
        agent: this.#agent,
        method: body === undefined ? "GET" : "POST",
        headers: body === undefined ? {} : { "Content-Type": "application/json" },
        timeout: silenceMillis,
        signal,
      });
      let isConnected = false;
      request.on("socket", (socket) => {
        isConnected = !socket.connecting;
        if (!isConnected) {
          socket.once("connect", () => {
            isConnected = true;
          });
        }
      });
      request.on("timeout", () => request.destroy(new Error(`no data for silenceMillis=${silenceMillis}`)));
      request.on("error", (error) => {
        const message = `cannot connect to url=${this.url}: ${error}`;
        reject(isConnected ? error : new UnsentRequestError({ error: "unavailable", message }, error));
      });
      request.on("response", resolve);
      request.end(body);
    });
  }
}

function isLoopback(hostname: string): boolean {
  const address = hostname.replace(/^\[|\]$/g, "");
  const version = isIP(address);
  return version === 0 ? hostname === "localhost" : LOOPBACK_ADDRESSES.check(address, version === 6 ? "ipv6" : "ipv4");
}
