// Usage: node io_redis.js HOST:PORT
// For each line "{TAG}KEY VALUE" of input, stores the value in a string and a hash, waits for DR,
// and prints what it then reads back. All retrying is the library's own.
const readline = require("readline");
const { Cluster } = require("ioredis");

async function store(cluster, key, value) {
  await cluster.set(key, value);
  await cluster.multi().hset(`${key}:hash`, "field", value).expire(key, 3600).exec();
  const held = await cluster.call("HARBOR.WAIT", key, "dr", 0);
  return `${await cluster.get(key)} ${await cluster.hget(`${key}:hash`, "field")} ${held}`;
}

async function main() {
  // Each try at a dead node counts as a redirection, and they are 100 ms apart.
  const cluster = new Cluster([`redis://${process.argv[2]}`], { maxRedirections: 600 });
  cluster.on("error", () => {});
  for await (const line of readline.createInterface({ input: process.stdin })) {
    console.log(await store(cluster, ...line.split(" ")));
  }
  process.exit(0);
}

main();
