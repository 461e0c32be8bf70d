// Drives ioredis with its defaults, through lost connections. usage: resending.js PRIMARY_PORT named|nameless
import assert from "node:assert/strict";
import { once } from "node:events";
import net from "node:net";
import Redis from "ioredis";

// Hangs up in place of the answer to every other write of the key "doomed".
let copies = 0;
const relay = net.createServer((near) => {
  const far = net.connect(Number(process.argv[2]), "127.0.0.1");
  let doomed = false;
  near.on("data", (bytes) => {
    doomed ||= bytes.includes("doomed") && ++copies % 2 === 1;
    far.write(bytes);
  });
  far.on("data", (bytes) => (doomed ? near.destroy() : near.write(bytes)));
});
await once(relay.listen(0, "127.0.0.1"), "listening");

// Before 5.8 it does not name its library.
const options = { disableClientInfo: process.argv[3] === "nameless" };
const direct = new Redis(Number(process.argv[2]), "127.0.0.1", options);
const client = new Redis(relay.address().port, "127.0.0.1", options).on("error", () => {});
await direct.call("PATIENCE", "30000000");
await assert.rejects(client.call("PUT", "doomed", "v"), /ONCE or a ticket/);
await assert.rejects(direct.multi().call("PUT", "doomed", "v").exec(), /ONCE or a ticket/);
await direct.call("WRITE", "ABSENT", "doomed");
await direct.call("LAYOUT", "doomed", "INT");

const claim = await client.call("CLAIM", "desk");
const fill = ["DEFAULTINT", "doomed", 0, "ADD", "doomed", 0, 250];
const written = await client.call("WRITE", "ONCE", "desk", 1, "CLAIM", claim, ...fill);
assert.deepEqual(await direct.call("READINTAFTER", written, "doomed", 0), [written, 250]);
assert.deepEqual(await direct.call("READ", "doomed"), [written, 250]);
assert.equal(copies, 4);

await assert.rejects(client.call("WRITE", "TICKET", await client.call("TICKET"), ...fill), /^ReplyError: UNKNOWN/);
assert.deepEqual(await direct.call("READINT", "doomed", 0), [written + 1, 500]);
const ticket = await client.call("TICKET");
await assert.rejects(client.multi().call("WRITE", "INMULTI", "TICKET", ticket, "PUT", "other", "v").call("WRITE", ...fill).exec(), /UNKNOWN/);
assert.deepEqual(await direct.call("READINTAFTER", written + 2, "doomed", 0), [written + 2, 750]);
assert.equal(copies, 8);
console.log("ok");
process.exit();
