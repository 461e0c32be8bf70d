// Reads integers near 2^53 with a stock client's default parser. Each number is the value of limit:NUMBER.
// usage: edges.js LIBRARY PROTOCOL PORT CURSOR_BEFORE_THEIR_WRITE THAT_WRITE NUMBER...
import assert from "node:assert/strict";
import Redis from "ioredis";

const [library, protocol, port, cursor, written, ...numbers] = process.argv.slice(2);
const client = library === "ioredis"
  ? new Redis(Number(port), "127.0.0.1", { protocol: Number(protocol) })
  : await (await import(library)).createClient({ url: `redis://127.0.0.1:${port}`, RESP: Number(protocol) }).connect();
const call = (...words) => (client.call ? client.call(...words) : client.sendCommand(words));
const check = (values) => assert.deepEqual(values.map(String), numbers);

await call("PATIENCE", "30000000");
const keys = numbers.map((number) => `limit:${number}`);
check((await call("READAFTER", written, ...keys)).slice(1));
check((await call("READINT", ...keys.flatMap((key) => [key, "value"]))).slice(1));
let writes = [];
while (writes.length === 0) [, , writes] = await call("CHANGES", cursor, "WAIT", "1000");
check(writes[0][2].map(([, , fields]) => fields.value ?? fields[1]));
console.log("ok");
process.exit();
