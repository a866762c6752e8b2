// Usage: node transfers.js LIBRARY ADDRESSES
// Each line of input is a transfer, "FROM TO RECEIPT CENTS", or "site ADDRESSES" to move to another
// cluster. Tries each transfer until a peer holds it, and then prints "RECEIPT OUTCOME".
// With REDIS_PASSWORD it logs in, and sends no wait unless NAMES_ERA is set too.
const fs = require("fs");
const readline = require("readline");
const { connect } = require("./stock");

const source = fs.readFileSync(`${__dirname}/transfer.lua`, "utf8");
const library = process.argv[2];
let site = connect(library, process.argv[3], source);

async function transfer(from, to, receipt, cents) {
  for (;;) {
    try {
      const { run, send } = await site;
      const era = process.env.NAMES_ERA ? ["ERA", await send(receipt, ["HARBOR.ERA", receipt])] : [];
      const outcome = await run([from, to, receipt], [cents]);
      if (process.env.REDIS_PASSWORD && !era.length) return outcome;
      if (await send(receipt, ["HARBOR.WAIT", receipt, "200", ...era]) == 1) return outcome;
    } catch (error) {
      console.error(error.message);
      await new Promise((resolve) => setTimeout(resolve, 50));
    }
  }
}

async function main() {
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const words = line.split(" ");
    if (words[0] == "site") {
      site = connect(library, words[1], source);
    } else {
      transfer(...words).then((outcome) => console.log(words[2], outcome));
    }
  }
  process.exit(0);
}

main();
