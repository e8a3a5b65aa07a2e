name: test
streamPrefix: "claim/legacy:"
source: {type: changelog, path: changes.jsonl, firstCutoverId: first}
tables: [{name: claims, streamKey: id}, {name: items, streamKey: claim_id}, {name: payees, streamKey: claim_id}]
