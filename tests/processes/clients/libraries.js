// Usage: node libraries.js redlock|limiter CLIENT ADDRESSES NAME
// Uses a library that is built on scripts, as its README does, and asserts what it promises.
const assert = require("assert");
const { RateLimiterRedis, RateLimiterRes } = require("rate-limiter-flexible");
const Redlock = require("redlock");
const { connect } = require("./stock");

const times = (count, work) => Promise.all(Array.from({ length: count }, work));

const checks = {
  async redlock(client, name) {
    const patient = new Redlock([client], { retryCount: -1, retryDelay: 10, retryJitter: 10 });
    await client.set(`${name}:count`, 0);
    await times(20, async () => {
      const lock = await patient.lock(name, 600000);
      await client.set(`${name}:count`, Number(await client.get(`${name}:count`)) + 1);
      await lock.unlock();
    });
    assert.equal(await client.get(`${name}:count`), "20");

    const hasty = new Redlock([client], { retryCount: 0 });
    const both = await hasty.lock([`{${name}}a`, `{${name}}b`], 600000);
    await assert.rejects(hasty.lock(`{${name}}b`, 1000), Redlock.LockError);
    await both.extend(6000000);
    assert(await client.pttl(`{${name}}a`) > 600000);
    await both.unlock();
    // The library fails a lock whose reply comes after its life, so this one is not too short.
    await hasty.lock(`{${name}}b`, 3000);
    await patient.lock(`{${name}}b`, 600000);
  },

  async limiter(client, name, library) {
    const limiter = new RateLimiterRedis(
        { storeClient: client, useRedisPackage: library == "node-redis", points: 7, duration: 600 });
    const admitted = await times(30, () => limiter.consume(name).then(() => true, (refusal) => {
      if (!(refusal instanceof RateLimiterRes)) throw refusal;
      return false;
    }));
    assert.equal(admitted.filter(Boolean).length, 7);
    const state = await limiter.get(name);
    assert(state.consumedPoints == 30 && state.msBeforeNext > 0);
    assert.equal((await limiter.reward(name, 25)).remainingPoints, 2);
    await limiter.block(name, 600);
    await assert.rejects(limiter.consume(name), RateLimiterRes);
    assert(await limiter.delete(name));
    assert.equal((await limiter.consume(name)).remainingPoints, 6);
  },
};

async function main([check, library, addresses, name]) {
  await checks[check]((await connect(library, addresses)).client, name, library);
  console.log("passed");
  process.exit(0);
}

main(process.argv.slice(2));
