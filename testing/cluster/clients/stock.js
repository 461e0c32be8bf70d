// Drives node-redis or ioredis with its default decoding. usage: stock.js redis|ioredis PRIMARY_PORT REPLICA_PORT
import assert from "node:assert/strict";
import Redis from "ioredis";
import { createClient } from "redis";

const libraries = {
  async redis(port) {
    const client = await createClient({ url: `redis://127.0.0.1:${port}` }).connect();
    return {
      call: (words) => client.sendCommand(words),
      multi: (commands) => commands.reduce((queue, words) => queue.addCommand(words), client.multi()).exec(),
      close: () => client.quit(),
    };
  },
  async ioredis(port) {
    const client = new Redis(port, "127.0.0.1");
    return {
      call: (words) => client.call(...words),
      multi: async (commands) => {
        const replies = await commands.reduce((queue, words) => queue.call(...words), client.multi()).exec();
        return replies.map(([error, reply]) => error ?? reply);
      },
      close: () => client.quit(),
    };
  },
};

const [library, ...ports] = process.argv.slice(2);
const [primary, replica] = await Promise.all(ports.map((port) => libraries[library](Number(port))));
await replica.call(["PATIENCE", "30000000"]);
const read = (after, ...keys) => replica.call(["READAFTER", String(after), ...keys]);
const write = async (node, ...clauses) => ["WRITE", "TICKET", await node.call(["TICKET"]), ...clauses];
const part = async (...words) => ["WRITE", "INMULTI", ...(await write(...words)).slice(1)];

await assert.rejects(primary.call(["PUT", "a", "plain"]), /ONCE or a ticket/);
const first = await primary.call(await write(primary, "PUT", "a", "é\r\n"));
assert.deepEqual(await read(first, "a", "none"), [first, "é\r\n", null]);
await assert.rejects(primary.call(["GET", "a"]), /READ/);
await assert.rejects(replica.call(await write(replica, "PUT", "a", "2")), /NOTPRIMARY/);

const both = first + 1;
assert.deepEqual(await primary.multi([await part(primary, "PUT", "a", "1"), ["PUT", "b", "2"]]), [both, both]);
await assert.rejects(primary.multi([await part(primary, "PUT", "a", "lost"), ["WRITE", "ABSENT", "b"]]), /GUARD 1 exists/);
await assert.rejects(primary.multi([await part(primary, "PUT", "a", "lost"), ["PUT", "b"]]));
assert.deepEqual(await read(both, "a", "b"), [both, "1", "2"]);
assert.deepEqual(await replica.multi([["READ", "a"], ["READ", "b"]]), [[both, "1"], [both, "2"]]);

const indexes = [...Array(20000).keys()];
const tickets = (await Promise.all(indexes.slice(0, 20).map(() => primary.call(["TICKET", "1000"])))).flat();
const put = (index) => primary.call(["WRITE", "TICKET", tickets[index], "PUT", "a", String(index)]);
const numbers = await Promise.all(indexes.map(put));
assert.deepEqual(numbers, indexes.map((index) => both + 1 + index));
assert.deepEqual(await read(numbers.at(-1), "a"), [numbers.at(-1), "19999"]);

await primary.call(["LAYOUT", "n", "INT"]);
const [cursor] = await primary.call(["CHANGES", "NOW"]);
const written = await primary.call(await write(primary, "PUTINT", "n", "250", "PUT", "blob", Buffer.from([250])));
assert.deepEqual(await read(written, "a", "n"), [written, "19999", 250]);
await assert.rejects(read(written, "a", "blob"), /\+bytes/);
await assert.rejects(replica.multi([["READ", "a"], ["READRANGE", "n", "0", "8"]]), /\+bytes/);
const [, , [[, , changes]]] = await primary.call(["CHANGES", cursor, "PREFIX", "blob", "WAIT", "30000"]);
assert.deepEqual(changes, [["put", "blob", [250]]]);
await assert.rejects(primary.call(["CHANGES", "NEXT"]), /NEXT could skip writes/);
await primary.call(["CLIENT", "RAW"]);
await assert.rejects(primary.call(["CHANGES", "NEXT"]), /NEXT must follow/); // A refusal leaves no place to go on from.
await primary.call(["CHANGES", "NOW"]);
await primary.call(["CHANGES", "NEXT"]);
assert.deepEqual(await replica.call(["READINTAFTER", String(written), "n", "0"]), [written, 250]);

await Promise.all([primary.close(), replica.close()]);
console.log("ok");
