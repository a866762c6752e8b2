// Usage: node io_redis_watch.js HOST:PORT
// Debits accounts under WATCH, each with its own ioredis client in its default settings. For each
// line "STEP ACCOUNT" of input it takes that step, and prints the outcome.
const readline = require("readline");
const { Cluster } = require("ioredis");

const steps = {
  watch: (cluster, account) => cluster.watch(account),
  watch_limit: (cluster, account) => cluster.watch(`{${account}}limit`),
  read: (cluster, account) => cluster.get(account),
  refresh: (cluster) => new Promise((done) => cluster.refreshSlotsCache(() => done("OK"))),
  debit: (cluster, account) => cluster.multi().decrby(account, 100).exec(),
};

async function main() {
  const clients = {};
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const [step, account] = line.split(" ");
    clients[account] ??= new Cluster([`redis://${process.argv[2]}`]);
    const outcome = await steps[step](clients[account], account).catch((error) => error.message);
    console.log(JSON.stringify(outcome));
  }
  process.exit(0);
}

main();
