// Usage: node jobs.js ADDRESSES
// Adds BullMQ jobs until its input ends, and works on them until it is killed. It prints "added ID"
// once the queue has confirmed a job, and "ran ID" each time that it works on one.
const { Queue, Worker } = require("bullmq");
const ioredis = require("ioredis");

const nodes = process.argv[2].split(",").map((address) => `redis://${address}`);
const complain = (error) => console.error(error.message);
const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

function connect() {
  const redisOptions = { password: process.env.REDIS_PASSWORD };
  return new ioredis.Cluster(nodes, { redisOptions }).on("error", complain);
}

const queue = new Queue("{settle}", { connection: connect() }).on("error", complain);
// It is slower than the queue is filled, so that jobs of every state are there when the site is lost.
new Worker("{settle}", (job) => pause(40).then(() => console.log("ran", job.id)), {
  connection: connect(), concurrency: 3, lockDuration: 2000, stalledInterval: 1000, maxStalledCount: 100,
}).on("error", complain);

let adding = true;
process.stdin.on("end", () => (adding = false)).resume();

async function add(kind, options) {
  for (let number = 0; adding; ++number) {
    try {
      console.log("added", (await queue.add(kind, {}, { jobId: kind + number, ...options })).id);
    } catch (error) {
      complain(error);
    }
    await pause(20);
  }
}

Promise.all([add("plain", {}), add("delayed", { delay: 500 }), add("urgent", { priority: 1 })])
  .then(() => console.log("stopped adding"));
