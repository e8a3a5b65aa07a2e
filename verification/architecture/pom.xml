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
  <artifactId>pinlog-architecture</artifactId>
  <description>Checks the dependencies between modules and between packages.</description>
  <dependencies>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-audit</artifactId><scope>test</scope></dependency>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-benchmarks</artifactId><scope>test</scope></dependency>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-cli</artifactId><scope>test</scope></dependency>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-examples</artifactId><scope>test</scope></dependency>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-experiments</artifactId><scope>test</scope></dependency>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-simulator</artifactId><scope>test</scope></dependency>
    <dependency><groupId>com.tngtech.archunit</groupId><artifactId>archunit</artifactId><scope>test</scope></dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration><skipIfEmpty>true</skipIfEmpty></configuration>
      </plugin>
    </plugins>
  </build>
</project>
