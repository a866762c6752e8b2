// Usage: node node_redis.js HOST:PORT
// For each line "KEY VALUE" of input, stores the value in a string and a hash, and prints what it
// then reads back.
const readline = require("readline");
const { createCluster } = require("redis");

async function store(cluster, key, value) {
  for (;;) {
    try {
      await cluster.multi().set(key, value).hSet(`{${key}}:hash`, "field", value).exec();
      return `${await cluster.get(key)} ${(await cluster.hGetAll(`{${key}}:hash`)).field}`;
    } catch (error) {
      // The client does not repeat a command whose connection broke, or redirect a transaction.
      console.error(error.message);
      await new Promise((resolve) => setTimeout(resolve, 50));
      await cluster.get(key).catch(() => {});
    }
  }
}

async function main() {
  const cluster = createCluster({ rootNodes: [{ url: `redis://${process.argv[2]}` }] });
  cluster.on("error", () => {});
  await cluster.connect();
  for await (const line of readline.createInterface({ input: process.stdin })) {
    console.log(await store(cluster, ...line.split(" ")));
  }
  process.exit(0);
}

main();
