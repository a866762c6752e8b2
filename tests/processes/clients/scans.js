// Usage: node scans.js CLIENT ADDRESSES
// Scans a cluster as the library's README does. For each line of input it prints the next page of
// keys, or null at the end.
const readline = require("readline");
const { ClusterScanCursor } = require("@valkey/valkey-glide");
const { connect } = require("./stock");

const scans = {
  async *ioredis(client) {
    await client.ping();
    for (const node of client.nodes("master")) yield* node.scanStream({ count: 10 });
  },

  async *"node-redis"(client) {
    for (const node of [...client.masters]) {
      yield* (await client.nodeClient(node)).scanIterator({ COUNT: 10 });
    }
  },

  async *glide(client) {
    for (let cursor = new ClusterScanCursor(), keys; !cursor.isFinished();) {
      [cursor, keys] = await client.scan(cursor, { count: 10 });
      yield keys;
    }
  },
};

async function main([library, addresses]) {
  const pages = scans[library]((await connect(library, addresses)).client);
  for await (const _ of readline.createInterface({ input: process.stdin })) {
    console.log(JSON.stringify((await pages.next()).value ?? null));
  }
  process.exit(0);
}

main(process.argv.slice(2));
