<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.pinlog</groupId>
    <artifactId>pinlog-parent</artifactId>
    <version>0.2.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>pinlog-system-tests</artifactId>
  <description>Multi-process tests.</description>
  <dependencies>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-api</artifactId><scope>test</scope></dependency>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-cli</artifactId><scope>test</scope></dependency>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-client</artifactId><scope>test</scope></dependency>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-core</artifactId><scope>test</scope></dependency>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-engine</artifactId><scope>test</scope></dependency>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-importer</artifactId><scope>test</scope></dependency>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-local-cluster</artifactId><scope>test</scope></dependency>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-sdk</artifactId><scope>test</scope></dependency>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-server</artifactId><scope>test</scope></dependency>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-storage</artifactId><scope>test</scope></dependency>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-test-support</artifactId><scope>test</scope></dependency>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-testkit</artifactId><scope>test</scope></dependency>
    <dependency><groupId>com.fasterxml.jackson.core</groupId><artifactId>jackson-databind</artifactId><scope>test</scope></dependency>
    <dependency><groupId>com.fasterxml.jackson.dataformat</groupId><artifactId>jackson-dataformat-yaml</artifactId><scope>test</scope></dependency>
    <dependency><groupId>com.github.davidmoten</groupId><artifactId>aws-lightweight-client-java</artifactId><scope>test</scope></dependency>
    <dependency><groupId>com.google.guava</groupId><artifactId>guava</artifactId><scope>test</scope></dependency>
    <dependency><groupId>com.google.protobuf</groupId><artifactId>protobuf-java</artifactId><scope>test</scope></dependency>
    <dependency><groupId>com.networknt</groupId><artifactId>json-schema-validator</artifactId><version>2.0.8</version><scope>test</scope></dependency>
    <dependency><groupId>io.grpc</groupId><artifactId>grpc-api</artifactId><scope>test</scope></dependency>
    <dependency><groupId>io.grpc</groupId><artifactId>grpc-netty</artifactId><scope>test</scope></dependency>
    <dependency><groupId>io.grpc</groupId><artifactId>grpc-protobuf</artifactId><scope>test</scope></dependency>
    <dependency><groupId>io.grpc</groupId><artifactId>grpc-services</artifactId><scope>test</scope></dependency>
    <dependency><groupId>io.grpc</groupId><artifactId>grpc-stub</artifactId><scope>test</scope></dependency>
    <dependency><groupId>io.micrometer</groupId><artifactId>micrometer-registry-prometheus</artifactId><scope>test</scope></dependency>
    <dependency><groupId>io.netty</groupId><artifactId>netty-handler</artifactId><scope>test</scope></dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <skipIfEmpty>true</skipIfEmpty>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- One cluster for every five cores, and at least one. -->
          <forkCount>0.2C</forkCount>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
