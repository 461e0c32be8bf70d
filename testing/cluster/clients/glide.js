// Drives Valkey GLIDE over TLS. usage: glide.js CA_FILE USER PASSWORD HOST...
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { Batch, GlideClient } from "@valkey/valkey-glide";

const [caFile, username, password, ...hosts] = process.argv.slice(2);
const client = await GlideClient.createClient({
  addresses: hosts.map((host) => ({ host, port: 7400 })),
  credentials: { username, password },
  useTLS: true,
  requestTimeout: 30000,
  advancedConfiguration: {
    connectionTimeout: 30000,
    tlsAdvancedConfiguration: { rootCertificates: readFileSync(caFile) },
  },
});
await client.customCommand(["PATIENCE", "30000000"]);
const write = async (...clauses) => ["WRITE", "TICKET", await client.customCommand(["TICKET"]), ...clauses];
const part = async (...clauses) => ["WRITE", "INMULTI", ...(await write(...clauses)).slice(1)];

const first = await client.customCommand(await write("PUT", "a", "é\r\n"));
assert.deepEqual(await client.customCommand(["READ", "a", "none"]), [first, "é\r\n", null]);
const both = new Batch(true).customCommand(await part("PUT", "a", "1")).customCommand(["PUT", "b", "2"]);
assert.deepEqual(await client.exec(both, true), [first + 1, first + 1]);
const guarded = new Batch(true).customCommand(await part("PUT", "a", "lost")).customCommand(["WRITE", "ABSENT", "b"]);
await assert.rejects(client.exec(guarded, true), /GUARD/);
assert.deepEqual(await client.customCommand(["READ", "a", "b"]), [first + 1, "1", "2"]);

await client.customCommand(["LAYOUT", "n", "INT"]);
const written = await client.customCommand(await write("PUTINT", "n", "250", "PUT", "blob", Buffer.from([250])));
assert.deepEqual(await client.customCommand(["READ", "n"]), [written, 250]);
await assert.rejects(client.customCommand(["READ", "blob"]), /\+bytes/);
assert.deepEqual(await client.customCommand(["READINTAFTER", String(written), "n", "0"]), [written, 250]);

client.close();
console.log("ok");
