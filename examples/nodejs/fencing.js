// Acquires a stream, appends to it, is fenced by a second writer, and subscribes.
import {randomUUID} from 'node:crypto';
import {readFileSync} from 'node:fs';
import {fileURLToPath} from 'node:url';
import {promisify} from 'node:util';
import grpc from '@grpc/grpc-js';
import protoLoader from '@grpc/proto-loader';

const {PINLOG_ADDRESS = '127.0.0.1:7400', PINLOG_CA_FILE, PINLOG_TOKEN} = process.env;

const definition = protoLoader.loadSync('pinlog/v1/services.proto', {
  includeDirs: [fileURLToPath(new URL('../../api/src/main/proto', import.meta.url))],
  longs: String,
  defaults: true,
});
const {StreamService} = grpc.loadPackageDefinition(definition).pinlog.v1;

const channelOptions = {'grpc.max_receive_message_length': 32 << 20, 'grpc.enable_http_proxy': 0};
const metadata = new grpc.Metadata();
let credentials = grpc.credentials.createInsecure();
if (PINLOG_CA_FILE) {
  credentials = grpc.credentials.createSsl(readFileSync(PINLOG_CA_FILE));
  // Every node certificate has this name, so the address may be an IP address.
  channelOptions['grpc.ssl_target_name_override'] = 'pinlog-node';
  metadata.set('authorization', `Bearer ${PINLOG_TOKEN}`);
}
const client = new StreamService(PINLOG_ADDRESS.split(',')[0], credentials, channelOptions);
const streamId = `ledger/${randomUUID()}`;

function callMethod(name, request) {
  return promisify(client[name]).call(client, request, metadata);
}

async function acquireStream(owner) {
  const {epoch} = await callMethod('acquireStream', {streamId, owner});
  console.log(`${owner} acquired the stream`);
  return {owner, epoch};
}

async function appendDebit({owner, epoch}, expectedPosition, cents) {
  const payload = {type: 'Debited', schemaVersion: 1, data: Buffer.from(JSON.stringify({cents}))};
  // After UNAVAILABLE, send the same requestId again: the store applies it once.
  const records = [{requestId: randomUUID(), timeMs: Date.now(), payload}];
  try {
    const {position} = await callMethod('append', {streamId, epoch, expectedPosition, records});
    console.log(`${owner} appended ${cents} at position ${position}`);
  } catch (error) {
    if (error.metadata?.get('pinlog-error-code')[0] !== 'STALE_EPOCH') throw error;
    console.log(`${owner} is fenced: STALE_EPOCH`);
  }
}

async function printChanges() {
  // To resume later, store page.checkpoint and pass it as `checkpoint`.
  const subscription = client.subscribe({streamTypes: ['ledger']}, metadata);
  for await (const page of subscription) {
    for (const {record} of page.changes.filter((change) => change.streamId === streamId)) {
      console.log(`subscriber received ${record.payload.data} at position ${record.position}`);
    }
    if (page.caughtUp) break;
  }
  subscription.cancel();
}

const firstWriter = await acquireStream('billing-1');
await appendDebit(firstWriter, 0, 250);
const secondWriter = await acquireStream('billing-2');
await appendDebit(firstWriter, 1, 999);
await appendDebit(secondWriter, 1, 100);
await printChanges();
client.close();
