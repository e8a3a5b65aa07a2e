package io.pinlog.worker.deploy.plan;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.protobuf.ByteString;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.EventSchema;
import io.pinlog.api.v1.LogicManifest;
import io.pinlog.api.v1.ProjectorManifest;
import io.pinlog.api.v1.ReleaseManifest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Creates a manifest from words such as {@code v2 handler=h1}. Equal values stand for equal code. A
 * schema is a name and a digit, as in {@code Pay2}, and lists are separated by commas.
 *
 * <pre>
 * vN, TYPE:vN      a logic version, of type claim by default; logic= and refusal= are its code
 * reads=, emits=   its inputs and emitted events
 * schedules=       its request for effect pay; default Pay1
 * handler=         the code of effect pay, with requests= (Pay1), results= (Done1), handler-type=
 * up=In1>In2:CODE  upcasters; down= are downcasters
 * projector=       the code of projection totals, with events= (Done1), rows= and projection= (1)
 * libs=            the nested libraries; as FILE:HASH,FILE:HASH they have files
 * </pre>
 */
final class JarSpecs {
  private static final int ID_BYTES = 6;
  private static final Set<String> OPTIONS =
      Set.copyOf(
          Splitter.on(' ')
              .splitToList(
                  "logic refusal reads emits schedules handler requests results handler-type up down projector events rows projection libs"));

  private final Map<String, String> options = new HashMap<>();

  private JarSpecs() {}

  /** Pads the name to the length that messages print, so that no ID is a prefix of another. */
  static ByteString getReleaseId(String name) {
    return ByteString.copyFromUtf8(Strings.padEnd(name, ID_BYTES, ' '));
  }

  static String getName(ByteString release) {
    return release.toStringUtf8().strip();
  }

  static ReleaseManifest createManifest(String name, List<String> words) {
    JarSpecs spec = new JarSpecs();
    for (String word : words) {
      List<String> parts = Splitter.on('=').splitToList(word);
      if (parts.size() == 2) {
        if (!OPTIONS.contains(parts.getFirst())) {
          throw new IllegalArgumentException("Unknown option " + word);
        }
        spec.options.put(parts.getFirst(), parts.getLast());
      }
    }
    ReleaseManifest.Builder release =
        ReleaseManifest.newBuilder()
            .setApplication("freight")
            .setRelease(getReleaseId(name))
            .setLibraryFingerprint(spec.getCode("libs"));
    words.stream()
        .filter(word -> !word.contains("="))
        .forEach(word -> release.addLogic(spec.createLogic(word)));
    if (spec.options.containsKey("handler")) {
      release
          .addEffectsBuilder()
          .setName("pay")
          .setStreamType(spec.options.getOrDefault("handler-type", ApplicationModel.TYPE))
          .addAllRequests(spec.listSchemas("requests", "Pay1"))
          .addAllResults(spec.listSchemas("results", "Done1"))
          .setFingerprint(spec.getCode("handler"));
    }
    if (spec.options.containsKey("projector")) {
      ProjectorManifest.Builder projector =
          release
              .addProjectorsBuilder()
              .addAllEvents(spec.listSchemas("events", "Done1"))
              .setRowShape(spec.options.getOrDefault("rows", ""))
              .setFingerprint(spec.getCode("projector"));
      release.addProjections(
          projector
              .getProjectionBuilder()
              .setName("totals")
              .setStreamType(ApplicationModel.TYPE)
              .setVersion(Integer.parseInt(spec.options.getOrDefault("projection", "1"))));
    }
    return release.build();
  }

  private LogicManifest.Builder createLogic(String word) {
    int separator = word.indexOf(':');
    LogicManifest.Builder logic =
        LogicManifest.newBuilder()
            .setStreamType(separator < 0 ? ApplicationModel.TYPE : word.substring(0, separator))
            .setLogicVersion(Integer.parseInt(word.substring(separator + 2)))
            .setFingerprint(getCode("logic").concat(getCode("up")).concat(getCode("down")))
            .setRefusalFingerprint(getCode("refusal"))
            .addAllEvents(listSchemas("reads", "Done1"));
    listSchemas("emits", "")
        .forEach(
            event -> logic.addOutputsBuilder().setKind(DecisionKind.EMIT_EVENT).setSchema(event));
    listSchemas("schedules", "Pay1")
        .forEach(
            request ->
                logic
                    .addOutputsBuilder()
                    .setKind(DecisionKind.SCHEDULE_EFFECT)
                    .setTarget("pay")
                    // A scenario without a handler is about other code.
                    .setUncertain(true)
                    .setSchema(request));
    for (String upcaster : listValues("up", "")) {
      List<String> parts = Splitter.onPattern("[>:]").splitToList(upcaster);
      logic
          .addEvents(createSchema(parts.get(0)))
          .addUpcastersBuilder()
          .setSource(createSchema(parts.get(0)))
          .addTargets(createSchema(parts.get(1)))
          .setFingerprint(ByteString.copyFromUtf8(parts.get(2)));
    }
    for (String downcaster : listValues("down", "")) {
      List<String> parts = Splitter.onPattern("[>:]").splitToList(downcaster);
      logic
          .addDowncastersBuilder()
          .setSource(createSchema(parts.get(0)))
          .setTarget(createSchema(parts.get(1)))
          .setFingerprint(ByteString.copyFromUtf8(parts.get(2)));
    }
    return logic;
  }

  private ByteString getCode(String option) {
    return ByteString.copyFromUtf8(options.getOrDefault(option, ""));
  }

  private List<String> listValues(String option, String defaultValue) {
    return Splitter.on(',')
        .omitEmptyStrings()
        .splitToList(options.getOrDefault(option, defaultValue));
  }

  private List<EventSchema> listSchemas(String option, String defaultValue) {
    return listValues(option, defaultValue).stream().map(JarSpecs::createSchema).toList();
  }

  private static EventSchema createSchema(String text) {
    int last = text.length() - 1;
    return EventSchema.newBuilder()
        .setType(text.substring(0, last))
        .setSchemaVersion(Integer.parseInt(text.substring(last)))
        .build();
  }
}
