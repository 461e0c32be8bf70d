// Drives ioredis with its defaults, through lost connections. usage: resending.js PRIMARY_PORT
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

const direct = new Redis(Number(process.argv[2]), "127.0.0.1");
const client = new Redis(relay.address().port, "127.0.0.1").on("error", () => {});
await direct.call("PATIENCE", "30000000");
await assert.rejects(client.call("PUT", "doomed", "v"), /ONCE.*\+noresend/);
await assert.rejects(direct.multi().call("PUT", "doomed", "v").exec(), /\+noresend/);
await direct.call("WRITE", "ABSENT", "doomed");

const claim = await client.call("CLAIM", "desk");
const fill = ["DEFAULTINT", "doomed", 0, "ADD", "doomed", 0, 250];
const written = await client.call("WRITE", "ONCE", "desk", 1, "CLAIM", claim, ...fill);
assert.deepEqual(await direct.call("READINTAFTER", written, "doomed", 0), [written, 250]);
assert.equal(copies, 4);
console.log("ok");
process.exit();
