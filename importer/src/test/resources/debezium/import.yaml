name: test
streamPrefix: "claim/legacy:"
source: {type: changelog, path: changes.jsonl}
tables: [{name: claims, streamKey: id}, {name: items, streamKey: claim_id}]
