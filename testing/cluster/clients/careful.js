// The calls that docs/guide/clients.md gives for Node.js. usage: careful.js redis|ioredis PRIMARY_PORT
import assert from "node:assert/strict";
import { once } from "node:events";
import net from "node:net";
import Redis from "ioredis";
import { createClient, RESP_TYPES } from "redis";

const libraries = {
  async redis(port) {
    const client = createClient({ url: `redis://127.0.0.1:${port}`, disableOfflineQueue: true, name: "desk+bytes" });
    await client.on("error", () => {}).connect();
    const bytes = client.withTypeMapping({ [RESP_TYPES.BLOB_STRING]: Buffer });
    return {
      client,
      call: (...words) => bytes.sendCommand(words),
      inMulti: async (...words) => (await bytes.multi().sendCommand(words).exec())[0],
    };
  },
  async ioredis(port) {
    const client = new Redis(port, "127.0.0.1", {
      autoResendUnfulfilledCommands: false,
      maxRetriesPerRequest: 0,
      connectionName: "desk+bytes",
    });
    return { client: client.on("error", () => {}), call: (...words) => client.callBuffer(...words) };
  },
};

const [library, port] = process.argv.slice(2);

// Passes everything on to the node, but hangs up in place of the answer to a write of the key "doomed".
let copies = 0;
const relay = net.createServer((near) => {
  const far = net.connect(Number(port), "127.0.0.1");
  let doomed = false;
  near.on("data", (bytes) => {
    doomed = bytes.includes("doomed");
    copies += doomed;
    far.write(bytes);
  });
  far.on("data", (bytes) => (doomed ? near.destroy() : near.write(bytes)));
});
await once(relay.listen(0, "127.0.0.1"), "listening");

const { client, call, inMulti = call } = await libraries[library](relay.address().port);
const write = async (...clauses) => call("WRITE", "TICKET", await call("TICKET"), ...clauses);
await call("PATIENCE", "30000000");
await call("LAYOUT", "n", "INT");
for (const number of [250n, -1n, 2n ** 53n - 1n]) {
  const written = await write("PUTINT", "n", String(number));
  for (const [sequence, value] of [await call("READ", "n"), await inMulti("READ", "n")]) {
    assert.deepEqual([sequence, value.readBigInt64LE(0)], [written, number]);
  }
}

const reconnected = new Promise((resolve) => client.once("ready", resolve));
await assert.rejects(write("PUT", "doomed", "v"));
await reconnected;
await call("PATIENCE", "30000000");
await write("PUTINT", "n", "250");
assert.equal((await call("READ", "n"))[1].readBigInt64LE(0), 250n);
assert.equal(copies, 1);
console.log("ok");
process.exit();
