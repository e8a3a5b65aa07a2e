<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.pinlog</groupId>
    <artifactId>pinlog-parent</artifactId>
    <version>0.5.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>pinlog-simulator</artifactId>
  <description>Seeded, deterministic simulation of the production code.</description>
  <dependencies>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-api</artifactId></dependency>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-client</artifactId></dependency>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-core</artifactId></dependency>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-engine</artifactId></dependency>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-importer</artifactId></dependency>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-raft</artifactId></dependency>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-storage</artifactId></dependency>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-testkit</artifactId></dependency>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-transfers</artifactId></dependency>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-worker</artifactId></dependency>
    <dependency><groupId>com.fasterxml.jackson.core</groupId><artifactId>jackson-databind</artifactId></dependency>
    <dependency><groupId>com.google.guava</groupId><artifactId>guava</artifactId></dependency>
    <dependency><groupId>com.google.protobuf</groupId><artifactId>protobuf-java</artifactId></dependency>
    <dependency><groupId>info.picocli</groupId><artifactId>picocli</artifactId></dependency>
    <dependency>
      <groupId>io.grpc</groupId>
      <artifactId>grpc-api</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-transport</artifactId>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- The workflow simulation schedules virtual threads itself. -->
          <argLine>-Xmx2g --sun-misc-unsafe-memory-access=allow --add-opens=java.base/java.lang=ALL-UNNAMED</argLine>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
