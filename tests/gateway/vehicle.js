// Runs the virtual vehicle of vda-5050-lib as acme/agv-1. For each line on standard input, the
// library's own master control orders it 6 m on and has it do that action there.
// Usage: node vehicle.js BROKER_PORT
const { createInterface } = require("node:readline");
const { AgvController, MasterController, VirtualAgvAdapter } = require("vda-5050-lib");

const client = {
  interfaceName: "uagv",
  vdaVersion: "2.0.0",
  transport: { brokerUrl: `mqtt://127.0.0.1:${process.argv[2]}` },
};
const id = { manufacturer: "acme", serialNumber: "agv-1" };

function order(number, actionType) {
  const node = (step, actions) => ({
    nodeId: `n${number + step}`,
    sequenceId: 2 * step,
    released: true,
    nodePosition: { x: 6 * (number + step), y: 0, mapId: "hall-1" },
    actions,
  });
  const action = {
    actionId: `action-${number}`,
    actionType,
    blockingType: "HARD",
    actionParameters: [
      { key: "stationType", value: "floor" },
      { key: "loadType", value: "EPAL" },
      { key: "duration", value: 1 },
    ],
  };
  const edge = { edgeId: `e${number}`, sequenceId: 1, released: true, actions: [] };
  return {
    orderId: `order-${number}`,
    orderUpdateId: 0,
    nodes: [node(0, []), node(1, [action])],
    edges: [{ ...edge, startNodeId: `n${number}`, endNodeId: `n${number + 1}` }],
  };
}

async function main() {
  const vehicle = new AgvController(
    id,
    client,
    { agvAdapterType: VirtualAgvAdapter, publishStateInterval: 2000 },
    { initialPosition: { mapId: "hall-1", x: 0, y: 0, theta: 0, lastNodeId: "n0" } },
  );
  const master = new MasterController(client, {});
  await vehicle.start();
  await master.start();
  console.log("ready");
  let number = 0;
  for await (const actionType of createInterface({ input: process.stdin })) {
    const error = await new Promise((onOrderProcessed) =>
      master.assignOrder(id, order(number++, actionType), { onOrderProcessed }),
    );
    console.log(error ? JSON.stringify(error) : "done");
  }
  process.exit(0);
}

main();
