# `release retire` reported other code for an identical upcaster

Found by a model tester of suppliers and markers.

**How it showed.** A retirement was refused because two versions differed in a static field of the logic class, which the upcaster never read.

**Cause.** A converter's fingerprint included the static initializer of every class that it referenced.

**Fix.** It includes those of enums and synthetic classes, and the others only if reachable code accesses a static field that is neither an enum constant nor synthetic.

**Cost.** One such access still includes all of them, because any initializer may modify the field's value. That supplier retires after a deploy that has the converter.

**Test.** `SchemaCompatibilityTest.retirementComparesOnlyStaticInitializersThatAConverterCanObserve`
