<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.pinlog</groupId>
    <artifactId>pinlog-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>pinlog-worker</artifactId>
  <description>The worker process: ownership, steps, timers, effects, deploys and projections.</description>
  <dependencies>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-api</artifactId></dependency>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-client</artifactId></dependency>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-engine</artifactId></dependency>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-object-store</artifactId></dependency>
    <dependency><groupId>com.github.ben-manes.caffeine</groupId><artifactId>caffeine</artifactId></dependency>
    <dependency><groupId>com.google.guava</groupId><artifactId>guava</artifactId></dependency>
    <dependency><groupId>com.google.protobuf</groupId><artifactId>protobuf-java</artifactId></dependency>
    <!-- The driver's annotations, without which javac warns. -->
    <dependency><groupId>io.opentelemetry</groupId><artifactId>opentelemetry-api</artifactId></dependency>
    <dependency><groupId>io.opentelemetry</groupId><artifactId>opentelemetry-context</artifactId></dependency>
    <dependency><groupId>io.opentelemetry</groupId><artifactId>opentelemetry-sdk</artifactId></dependency>
    <dependency><groupId>io.opentelemetry</groupId><artifactId>opentelemetry-sdk-common</artifactId></dependency>
    <dependency><groupId>io.opentelemetry</groupId><artifactId>opentelemetry-sdk-extension-autoconfigure</artifactId></dependency>
    <dependency><groupId>io.opentelemetry</groupId><artifactId>opentelemetry-sdk-extension-autoconfigure-spi</artifactId></dependency>
    <dependency><groupId>io.opentelemetry</groupId><artifactId>opentelemetry-sdk-trace</artifactId></dependency>
    <dependency><groupId>io.opentelemetry</groupId><artifactId>opentelemetry-exporter-otlp</artifactId><scope>runtime</scope>
      <exclusions><exclusion><groupId>io.opentelemetry</groupId><artifactId>opentelemetry-exporter-sender-okhttp</artifactId></exclusion></exclusions>
    </dependency>
    <dependency><groupId>io.opentelemetry</groupId><artifactId>opentelemetry-exporter-sender-jdk</artifactId><scope>runtime</scope></dependency>
    <dependency><groupId>org.checkerframework</groupId><artifactId>checker-qual</artifactId></dependency>
    <dependency><groupId>org.postgresql</groupId><artifactId>postgresql</artifactId></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-api</artifactId></dependency>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-core</artifactId><scope>test</scope></dependency>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-core</artifactId><type>test-jar</type><scope>test</scope></dependency>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-local-cluster</artifactId><scope>test</scope></dependency>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-raft</artifactId><scope>test</scope></dependency>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-testkit</artifactId><scope>test</scope></dependency>
    <dependency><groupId>ch.qos.logback</groupId><artifactId>logback-classic</artifactId><scope>test</scope></dependency>
  </dependencies>
</project>
