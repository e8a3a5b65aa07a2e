# Checks guessed whether a field was dropped on purpose

**Cause.** Migrations and downcasts were probed with sample values, or compared by field name. No rule separates a lost field from an intended removal.

**Invariant.** A migration [names](../named-migrations.md) every path that it removes or changes. [No route](../conversion-routes.md) upcasts after a downcast, or depends on a value.

**Tests.** `MigrationDiffTest`, `ConverterGraphTest` and `ConsumerConversionTest`.

## Related bugs

- [The check of dropped fields missed defaults and stopped a correct projection](../bugs/dropped-field-check-by-name.md)
- [The check of dropped fields has no exact rule](../bugs/dropped-field-check-has-no-exact-rule.md)
- [A dropped null stops a correct projection](../bugs/dropped-null-stops-projection.md)
- [A migration that dropped a set of enum constants or a variant passed](../bugs/migration-drops-enum-set-or-variant.md)
- [A migration that read a field and discarded it passed](../bugs/migration-drops-field-it-reads.md)
- [A migration dropped a field for which no probe was valid](../bugs/migration-drops-field-without-probe.md)
- [A migration that dropped a date or an enum passed](../bugs/migration-drops-typed-field.md)
- [A migration stored a faulty takeover's renamed field](../bugs/migration-keeps-renamed-takeover-field.md)
- [A migration stored a faulty takeover's `Optional` or variant](../bugs/migration-keeps-takeover-optional.md)
- [A migration stored the wrong state of an unfinalized takeover](../bugs/migration-keeps-takeover-state.md)
- [The step after a migration or reset read the whole history](../bugs/migration-reads-whole-history.md)
- [A migration that copies only valid values is refused](../bugs/migration-refuses-conditional-copy.md)
- [A migration that copied a field through an override was refused](../bugs/migration-refuses-field-read-through-override.md)
- [A migration that renamed a set of enum constants was refused](../bugs/migration-refuses-renamed-enum-set.md)
- [A migration that gives a validated null field its default is refused](../bugs/migration-refuses-validated-default.md)
- [A migration that reset an empty value passed](../bugs/migration-resets-empty-value.md)
- [A migration that listed errors reset a null field](../bugs/migration-resets-null-with-error-list.md)
- [A migration reset a null field that it only validated](../bugs/migration-resets-validated-null.md)
- [A migration under a shadow was not compared](../bugs/migration-skips-shadow.md)
- [A migration stored a field that a takeover had renamed and emptied](../bugs/migration-stores-emptied-field.md)
- [A null disabled the check of dropped fields](../bugs/null-disables-dropped-field-check.md)
- [A projector got a default in place of a field that a downcaster dropped](../bugs/projector-gets-default-of-dropped-field.md)
- [A supplied upcaster refuses batches](../bugs/supplied-upcaster-refuses-batches.md)
- [An unrelated dropped field stopped a projection](../bugs/unrelated-dropped-field-stops-projection.md)
