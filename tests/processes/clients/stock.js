// Each current client library, connected to a cluster with its default settings, behind the few
// calls that the tests make. `run` uses the library's own way to load and run the script.
const fs = require("fs");
const glide = require("@valkey/valkey-glide");
const ioredis = require("ioredis-6");
const nodeRedis = require("redis-6");

// If set, of the user "default".
const password = process.env.REDIS_PASSWORD;
// If set, the connections use TLS, and trust the authorities in that file.
const ca = process.env.REDIS_CA && fs.readFileSync(process.env.REDIS_CA);
// If set, the clients have the manual's settings for following the primary instead.
const follows = Boolean(process.env.FOLLOWS);

function hostAndPort(address) {
  const [host, port] = address.split(":");
  return { host, port: Number(port) };
}

const connectors = {
  async ioredis(addresses, source) {
    const client = new ioredis.Cluster(addresses.map(hostAndPort), {
      ...(follows && { clusterRetryStrategy: () => 100 }),
      redisOptions: {
        password, tls: ca && { ca },
        ...(follows && { connectTimeout: 1000, socketTimeout: 3000 }),
      },
    });
    client.defineCommand("script1", { lua: source });
    client.on("error", () => {});
    return {
      client,
      send: (key, words) => client.call(...words),
      run: (keys, args) => client.script1(keys.length, ...keys, ...args),
    };
  },

  async "node-redis"(addresses, source) {
    const script1 = nodeRedis.defineScript({
      SCRIPT: source,
      parseCommand(parser, keys, args) {
        parser.pushKeysLength(keys);
        parser.push(...args);
      },
      transformReply: (reply) => reply,
    });
    const rootNodes = addresses.map((address) => ({ socket: hostAndPort(address) }));
    const socket = {
      ...(ca && { tls: true, ca }),
      ...(follows && { connectTimeout: 1000, socketTimeout: 3000, reconnectStrategy: () => 100 }),
    };
    const client = nodeRedis.createCluster({
      rootNodes, scripts: { script1 },
      defaults: { password, socket, ...(follows && { pingInterval: 1000 }) },
      ...(follows && { topologyRefreshOnReconnectionAttemptStrategy: 200 }),
    });
    client.on("error", () => {});
    await client.connect();
    return {
      client,
      send: (key, words) => client.sendCommand(key, false, words),
      run: (keys, args) => client.script1(keys, args),
    };
  },

  async glide(addresses, source) {
    const client = await glide.GlideClusterClient.createClient({
      addresses: addresses.map(hostAndPort),
      useTLS: Boolean(ca),
      ...(follows && { periodicChecks: { duration_in_sec: 1 } }),
      advancedConfiguration: {
        ...(follows && { refreshTopologyFromInitialNodes: true }),
        tlsAdvancedConfiguration: ca && { rootCertificates: ca },
      },
      credentials: password && { password },
    });
    const script = new glide.Script(source);
    return {
      client,
      send: (key, words) => client.customCommand(words, { route: { type: "primarySlotKey", key } }),
      run: (keys, args) => client.invokeScript(script, { keys, args }),
    };
  },
};

// `addresses` is "HOST:PORT,...".
exports.connect = (library, addresses, source = "return 0") =>
    connectors[library](addresses.split(","), source);
