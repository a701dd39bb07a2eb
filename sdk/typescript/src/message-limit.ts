// Bounds what one response makes the client buffer. Connect's web transport has no such option.

/** The limit of the Rust SDK, which no honest server exceeds. */
const MAX_MESSAGE_BYTES = 80 << 20;
/** A stream message starts with one byte of flags and a 32-bit length. */
const ENVELOPE_HEADER_BYTES = 5;

function checkMessageSize(byteCount: number): void {
  if (byteCount > MAX_MESSAGE_BYTES) {
    throw new Error(`a response exceeds the limit of ${MAX_MESSAGE_BYTES} bytes for one message`);
  }
}

function createBodyCheck(): (chunk: Uint8Array) => void {
  let byteCount = 0;
  return (chunk) => checkMessageSize((byteCount += chunk.length));
}

/** It checks each declared length, which Connect allocates before the message has arrived. */
function createEnvelopeCheck(): (chunk: Uint8Array) => void {
  const header = new DataView(new ArrayBuffer(ENVELOPE_HEADER_BYTES));
  let headerLength = 0;
  /** Of the next header byte, from the start of the next chunk. */
  let offset = 0;
  return (chunk) => {
    for (let byte = chunk[offset]; byte !== undefined; byte = chunk[offset]) {
      header.setUint8(headerLength++, byte);
      offset++;
      if (headerLength === ENVELOPE_HEADER_BYTES) {
        checkMessageSize(header.getUint32(1));
        offset += header.getUint32(1);
        headerLength = 0;
      }
    }
    offset -= chunk.length;
  };
}

/** Returns `response` with a body that fails at a message above the limit. */
export function limitMessageSize(response: Response, isStream: boolean): Response {
  if (!response.body) return response;
  const checkChunk = isStream && response.ok ? createEnvelopeCheck() : createBodyCheck();
  const limiter = new TransformStream<Uint8Array, Uint8Array>({
    transform(chunk, controller) {
      checkChunk(chunk);
      controller.enqueue(chunk);
    },
  });
  return new Response(response.body.pipeThrough(limiter), response);
}
