# A map key with an unpaired surrogate made a state read as null

Found by a model tester of the HTTP API.

**Symptom.** A query returned `"state": null` and `stateBase64`.

**Cause.** Jackson, which validates stored JSON, refuses such an escape in a key.

**Fix.** Validation of stored values masks the escapes of surrogates.

**Cost.** One more scan of each returned value; not measured.

**Test.** `InputFieldsTest.formatsStoredKeyWithUnpairedSurrogateAsJson`.
