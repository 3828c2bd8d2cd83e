# Modules, architecture rules and two packages

**Problem.** At 6981cac the `cli` module depended on the test kit, so every node got a test server, the Java driver and fault injectors: 227 MB unpacked.
The product's packages had ten cycles, and nothing stopped new ones.

## Layout

Thirteen moved classes and six wider visibilities removed nine cycles. Stores, tools, acceptance tests and packaging became modules.

| Surprise | Handling |
| --- | --- |
| We expected one remaining cycle in `protocol`, and found two | `SchemaMethods` moved. The other is between generated classes: the stored `RestorePlan` contains messages of `schema_change.proto`. The rule ignores that one direction |
| A frozen ArchUnit violation names a method, so renaming the method makes it a new violation | The frozen rules report only the class |
| ArchUnit recognizes tests by `target/test-classes`, and took those of a quick build for product code | A filter on `test-classes` alone |
| The tests of the S3 store and of hedging use the catalog and encryption | They stay in `repository` |

## Linters after a quick build

Error Prone and NullAway run in the compiler, which skipped the classes that `-Dquick` had compiled. A quick build now has its own directory.
The alternative, compiling everything in each full build, costs 13 CPU minutes every time.

## The node package

| Option | Verdict |
| --- | --- |
| Filter the full package's jars by their dependency trail | Rejected. Maven keeps only the shortest trail, so a library that the test kit also uses, such as HdrHistogram, would be missing |
| Put the tools' jars in a directory of their own | Rejected. It changes the class path of scripts that use `lib/*`, and gains nothing more |
| A module that depends only on `cli` | **Chosen.** 75 MB compressed, against 210 MB |

The launcher creates its class data archives by a training run, which read a repository that the test kit generated. Shipping class lists instead would have
needed a second way for checkouts. The run now commits one empty backup itself.
